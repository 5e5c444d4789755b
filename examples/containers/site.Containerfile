# A site's agent. In the checkout:
#   podman build -f examples/containers/site.Containerfile -t blindtune-site \
#       --build-arg TRAINER_PACKAGES="scikit-learn" .
#   podman run --userns keep-id:uid=1000,gid=1000 --init --stop-timeout 30 --ulimit core=0 \
#       --shm-size 8g -v ./kit:/kit:ro -v ./trainer:/trainer:ro -v blindtune-data:/data blindtune-site
# PyTorch's DataLoader workers need more shared memory than the default of 64 MB.
# /trainer has policy.toml, the trainer's code and its records. For a GPU, set BASE_IMAGE to an
# image with CUDA and Python 3.11 or later. The agent listens on no port.
ARG BASE_IMAGE=docker.io/library/python:3.11-slim-bookworm
FROM ${BASE_IMAGE}
ARG TRAINER_PACKAGES=""
COPY pyproject.toml README.md /source/
COPY src /source/src
RUN pip install --no-cache-dir /source ${TRAINER_PACKAGES} \
    && useradd --uid 1000 --non-unique --create-home blindtune \
    && install -d -o blindtune -m 700 /data
USER 1000
# Holds the ledger, which is the record of the spent privacy budget.
VOLUME /data
ENTRYPOINT ["blindtune", "site", "run", "/kit", "--policy", "/trainer/policy.toml", "--data-directory", "/data"]

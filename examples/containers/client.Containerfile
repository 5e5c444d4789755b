# The commands of a researcher or an operator, in the current directory. In the checkout:
#   podman build -f examples/containers/client.Containerfile -t blindtune-client .
#   podman run --rm -it --userns keep-id:uid=1000,gid=1000 -v ./user-kit:/kit:ro -v .:/work \
#       blindtune-client study create study.toml --watch
FROM docker.io/library/python:3.11-slim-bookworm
COPY pyproject.toml README.md /source/
COPY src /source/src
RUN pip install --no-cache-dir "/source[export]" && useradd --uid 1000 blindtune
USER 1000
ENV BLINDTUNE_KIT=/kit
WORKDIR /work
ENTRYPOINT ["blindtune"]

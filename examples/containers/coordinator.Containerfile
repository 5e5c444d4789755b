# A coordinator replica. In the checkout:
#   podman build -f examples/containers/coordinator.Containerfile -t blindtune-coordinator .
#   podman run --network host --userns keep-id:uid=1000,gid=1000 --init --stop-timeout 30 \
#       -v ./replica-kit:/kit:ro -v blindtune-data:/data -v blindtune-run:/run/blindtune \
#       blindtune-coordinator
# Further arguments, such as --webhook /kit/webhook.toml, go to `blindtune coordinator`.
# Replicas reach each other without address translation, hence the host's network.
FROM docker.io/library/python:3.11-slim-bookworm
COPY --from=quay.io/coreos/etcd:v3.5.16 /usr/local/bin/etcd /usr/local/bin/etcd
COPY pyproject.toml README.md /source/
COPY src /source/src
RUN pip install --no-cache-dir "/source[coordinator]" \
    && useradd --uid 1000 blindtune \
    && install -d -o blindtune -m 700 /data /run/blindtune
USER 1000
# Holds the restart marker. Without a volume there, each new container counts as a reboot.
ENV RUNTIME_DIRECTORY=/run/blindtune
VOLUME /data
EXPOSE 7400-7404
ENTRYPOINT ["blindtune", "coordinator", "/kit", "--data-directory", "/data"]

# The agent's image. From the top of the repository:
#
#     packaging/build-deb "" packaging/container
#     docker build --tag cordon packaging/container
#
# The base needs a C library at least as new as that of the machine that built the package.
ARG BASE=debian:12-slim
FROM ${BASE}
COPY cordon_*.deb /tmp/
# The ids are fixed, so that a server's container can name the group.
RUN groupadd --gid 7400 cordon \
    && useradd --uid 7400 --gid 7400 --home-dir /var/lib/cordon --shell /usr/sbin/nologin cordon \
    && dpkg --install /tmp/cordon_*.deb && rm /tmp/cordon_*.deb \
    && install -d -o cordon -g cordon -m 0750 /var/lib/cordon-servers
COPY cordon-container /usr/bin/
USER 7400:7400
ENTRYPOINT ["cordon-container"]
CMD ["agent"]

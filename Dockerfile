# Builds the image from source. Not yet built with Docker: see "The image" in docs/install.md.

FROM node:22-bookworm-slim AS page
WORKDIR /src/web
COPY web/package.json web/package-lock.json ./
RUN npm ci --ignore-scripts
COPY web ./
RUN npm run build

FROM rust:1.95-bookworm AS server
WORKDIR /src
COPY Cargo.toml Cargo.lock ./
COPY crates crates
COPY --from=page /src/web/dist web/dist
# With --workspace the dependencies have the features that they are tested with.
RUN --mount=type=cache,target=/usr/local/cargo/registry --mount=type=cache,target=/src/target \
    cargo build --release --locked --workspace --bin stratum && cp target/release/stratum /stratum

# The C library and the roots of trust for S3, and nothing else.
FROM gcr.io/distroless/cc-debian12:nonroot
COPY --from=server /stratum /usr/local/bin/stratum
USER 65532:65532
WORKDIR /home/nonroot
# So the node insists on STRATUM_KEYS or STRATUM_NO_AUTH.
ENV STRATUM_HTTP=0.0.0.0:4318 STRATUM_GRPC=0.0.0.0:4317 STRATUM_PEER=0.0.0.0:4319
# Empty, so that the node insists on a store. The default folder would go with the container.
ENV STRATUM_STORE=""
EXPOSE 4317 4318 4319
ENTRYPOINT ["stratum"]
CMD ["serve"]

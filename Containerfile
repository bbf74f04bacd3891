# docker build -f Containerfile --build-arg VERSION="$(git describe --tags --always)" -t readset .
# For an app with Go functions, build its main package in the first stage instead.
FROM docker.io/library/golang:1.26 AS build
WORKDIR /source
COPY go.mod go.sum ./
RUN go mod download
COPY . .
ARG VERSION
RUN CGO_ENABLED=0 go build -trimpath -ldflags "-X github.com/readset/readset/internal/base/version.release=${VERSION}" -o /image/usr/local/bin/readset ./cmd/readset \
    && mkdir /data

FROM scratch
COPY --from=build /image /
COPY --from=build --chown=65532:65532 /data /var/lib/readset
# Actions and identity providers need the public certificate authorities.
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
USER 65532:65532
# Other nodes, the metrics of a storage node, and clients.
EXPOSE 7400 7401 7411
ENTRYPOINT ["/usr/local/bin/readset"]

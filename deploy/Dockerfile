# One image for signer replicas, nodes and commands. From the repository root: docker build -f deploy/Dockerfile .
# docs/operating/automation.md says how far it is tested.
FROM golang:1.26 AS build
WORKDIR /source
COPY go.mod go.sum ./
RUN go mod download
COPY client client
COPY cmd cmd
COPY internal internal
COPY scenarios scenarios
RUN CGO_ENABLED=0 go build -trimpath -ldflags=-s -o /haltsafe ./cmd/haltsafe

# The image has no /etc/machine-id, so the host name identifies a replica.
FROM scratch
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build /haltsafe /bin/haltsafe
USER 10000:10000
ENTRYPOINT ["/bin/haltsafe"]

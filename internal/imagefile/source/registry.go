package source

import (
	"context"
	"fmt"
	"net/http"
	"net/netip"
	"net/url"
	"strings"

	"github.com/google/go-containerregistry/pkg/authn"
	"github.com/google/go-containerregistry/pkg/name"
	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/remote"
)

func isLoopback(host string) bool {
	address, err := netip.ParseAddr(host)
	return err == nil && address.IsLoopback() || strings.EqualFold(host, "localhost")
}

// encryptingTransport refuses plain HTTP beyond loopback. The library would use it for private addresses and redirects.
type encryptingTransport struct{ inner http.RoundTripper }

func (t encryptingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.URL.Scheme != "https" && !isLoopback(request.URL.Hostname()) {
		return nil, fmt.Errorf("plain HTTP is permitted only on loopback, not to %s", request.URL.Host)
	}
	return t.inner.RoundTrip(request)
}

func (b *Builder) addRemote(ctx context.Context, text string, platform v1.Platform) error {
	// The library tries HTTPS first, and the transport decides about plain HTTP.
	reference, err := name.ParseReference(text)
	if err == nil && isLoopback((&url.URL{Host: reference.Context().RegistryStr()}).Hostname()) {
		reference, err = name.ParseReference(text, name.Insecure)
	}
	if err != nil {
		return err
	}
	pulled, err := remote.Image(reference, remote.WithContext(ctx), remote.WithPlatform(platform),
		remote.WithAuthFromKeychain(authn.DefaultKeychain), remote.WithTransport(encryptingTransport{remote.DefaultTransport}))
	if err != nil {
		return err
	}
	manifest, err := pulled.Manifest()
	if err != nil {
		return err
	}
	image := &containerImage{}
	if image.config, err = pulled.ConfigFile(); err != nil {
		return err
	}
	for _, descriptor := range manifest.Layers {
		layer, err := pulled.LayerByDigest(descriptor.Digest)
		if err != nil {
			return err
		}
		image.layers = append(image.layers, blob{descriptor.Digest, layer.Compressed})
	}
	return b.addContainer(ctx, image, platform)
}

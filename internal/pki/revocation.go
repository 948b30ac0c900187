package pki

// The storage nodes' key has a generation, in a URI of node.crt. The same URI in ca.crt is the
// lowest generation that nodes accept. A certificate without it has generation 0.

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"slices"
	"strconv"
)

const generationScheme = "mobula-node-generation"

func isGenerationURI(uri *url.URL) bool { return uri.Scheme == generationScheme }

func getGeneration(certificate *x509.Certificate) (generation uint64) {
	if index := slices.IndexFunc(certificate.URIs, isGenerationURI); index >= 0 {
		generation, _ = strconv.ParseUint(certificate.URIs[index].Opaque, 10, 64) // Only setGeneration writes it.
	}
	return generation
}

func setGeneration(template *x509.Certificate, generation uint64) {
	template.URIs = append(slices.DeleteFunc(slices.Clone(template.URIs), isGenerationURI), &url.URL{Scheme: generationScheme, Opaque: strconv.FormatUint(generation, 10)})
}

// RotateNodeKey replaces node.key and node.crt with the next generation. Earlier ones stay valid until RevokeNodeKeys.
func RotateNodeKey(directory string) error {
	authority, err := Authority.loadPair(directory)
	if err != nil {
		return err
	}
	previous, err := readCertificate(Node.GetCertificatePath(directory))
	if err != nil {
		return err
	}
	template := newNodeTemplate()
	setGeneration(template, max(getGeneration(previous), getGeneration(authority.Leaf))+1)
	if err := os.Remove(Node.GetKeyPath(directory)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return issueCertificate(directory, Node, authority, template)
}

// RevokeNodeKeys rewrites ca.crt so that it refuses every generation before that of node.crt.
func RevokeNodeKeys(directory string) error {
	authority, err := Authority.loadPair(directory)
	if err != nil {
		return err
	}
	current, err := Node.loadPair(directory)
	if err != nil {
		return err
	}
	generation := getGeneration(current.Leaf)
	if generation < max(getGeneration(authority.Leaf), 1) {
		return fmt.Errorf("node.key in %s has not been replaced; run 'mobula admin cert rotate-node' first", directory)
	}
	template := *authority.Leaf
	template.SerialNumber = nil // CreateCertificate draws a new one.
	setGeneration(&template, generation)
	return writeCertificate(directory, Authority, authority, &template, template.PublicKey)
}

// newRevocationCheck returns a tls.Config.VerifyConnection.
func newRevocationCheck(authority *x509.Certificate) func(tls.ConnectionState) error {
	return func(state tls.ConnectionState) error { return checkRevocation(state.PeerCertificates[0], authority) }
}

func checkRevocation(certificate, authority *x509.Certificate) error {
	if actual, minimum := getGeneration(certificate), getGeneration(authority); actual < minimum && !IsControlPlane(certificate) {
		return fmt.Errorf("node.key of generation %d is revoked; ca.crt requires generation %d or later", actual, minimum)
	}
	return nil
}

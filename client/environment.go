package client

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"strings"
	"unicode"

	"github.com/aws/aws-sdk-go-v2/config"
	encodings "golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// NewFromEnvironment returns a client with the settings of LoadConfig.
func NewFromEnvironment() (*Client, error) {
	settings, err := LoadConfig()
	if err != nil {
		return nil, err
	}
	return New(settings)
}

// LoadConfig reads MOBULA_ENDPOINTS (comma-separated) or else AWS_ENDPOINT_URL, AWS_ACCESS_KEY_ID,
// AWS_SECRET_ACCESS_KEY and AWS_CA_BUNDLE. If the endpoint or the keys are missing it consults the AWS
// profile. It reads local files only: there is no default endpoint and no remote credential source.
func LoadConfig() (Config, error) {
	endpoints := cmp.Or(os.Getenv("MOBULA_ENDPOINTS"), os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL"))
	settings := Config{AccessKey: getSetting("AWS_ACCESS_KEY_ID"), SecretKey: getSetting("AWS_SECRET_ACCESS_KEY")}
	bundlePath := getSetting("AWS_CA_BUNDLE")
	if endpoints == "" || settings.AccessKey == "" {
		profile, err := loadProfile()
		if err != nil {
			return Config{}, err
		}
		serviceEndpoint, _, _ := profile.GetServiceBaseEndpoint(context.Background(), "S3")
		endpoints = cmp.Or(endpoints, serviceEndpoint, profile.BaseEndpoint)
		bundlePath = cmp.Or(bundlePath, profile.CustomCABundle)
		if settings.AccessKey == "" {
			settings.AccessKey, settings.SecretKey = profile.Credentials.AccessKeyID, profile.Credentials.SecretAccessKey
		}
	}
	settings.Endpoints = strings.FieldsFunc(endpoints, func(r rune) bool { return r == ',' || unicode.IsSpace(r) })
	if len(settings.Endpoints) == 0 {
		return Config{}, errors.New(`no endpoint is configured: set MOBULA_ENDPOINTS or AWS_ENDPOINT_URL to a gateway's URL, ` +
			`or for a local cluster run: eval "$(mobula dev env --dir DIR)"`)
	}
	if settings.AccessKey == "" || settings.SecretKey == "" {
		return Config{}, errors.New("no access key is configured: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or AWS_PROFILE")
	}
	var err error
	settings.TLS, err = LoadCABundle(bundlePath)
	return settings, err
}

// getSetting returns an environment variable without surrounding white space, such as the CR that a sourced CRLF file leaves.
func getSetting(name string) string { return strings.TrimSpace(os.Getenv(name)) }

// LoadCABundle returns a value for Config.TLS that trusts only the PEM certificates in path, or nil if path is empty.
func LoadCABundle(path string) (*tls.Config, error) {
	if path == "" {
		return nil, nil
	}
	bundle, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read CA bundle: %w", err)
	}
	authorities := x509.NewCertPool()
	if !authorities.AppendCertsFromPEM(bundle) {
		return nil, fmt.Errorf("CA bundle %s holds no PEM certificate", path)
	}
	return &tls.Config{RootCAs: authorities}, nil
}

// loadProfile returns the selected AWS profile. Only the default profile may be absent.
func loadProfile() (config.SharedConfig, error) {
	selected := cmp.Or(os.Getenv("AWS_PROFILE"), os.Getenv("AWS_DEFAULT_PROFILE"))
	name := cmp.Or(selected, "default")
	configPath, closeConfig := decodeMarkedFile(cmp.Or(os.Getenv("AWS_CONFIG_FILE"), config.DefaultSharedConfigFilename()))
	defer closeConfig()
	credentialsPath, closeCredentials := decodeMarkedFile(cmp.Or(os.Getenv("AWS_SHARED_CREDENTIALS_FILE"), config.DefaultSharedCredentialsFilename()))
	defer closeCredentials()
	profile, err := config.LoadSharedConfigProfile(context.Background(), name, func(options *config.LoadSharedConfigOptions) {
		options.ConfigFiles, options.CredentialsFiles = []string{configPath}, []string{credentialsPath}
	})
	if _, absent := errors.AsType[config.SharedConfigProfileNotExistError](err); absent && selected == "" {
		return profile, nil
	} else if err != nil {
		return profile, fmt.Errorf("load AWS profile %q: %w", name, err)
	}
	return profile, nil
}

// decodeMarkedFile returns a path from which the file can be read once without its byte order mark. The SDK's
// parser takes only paths, and would skip the first profile. A pipe keeps the secrets off the disk.
func decodeMarkedFile(path string) (decodedPath string, release func()) {
	if info, err := os.Stat(path); err != nil || !info.Mode().IsRegular() {
		return path, func() {}
	}
	content, readErr := os.ReadFile(path)
	decoded, _, decodeErr := transform.Bytes(encodings.BOMOverride(transform.Nop), content)
	if readErr != nil || decodeErr != nil || bytes.Equal(decoded, content) {
		return path, func() {}
	}
	reader, writer, err := os.Pipe()
	if err != nil {
		return path, func() {}
	}
	go func() {
		_, _ = writer.Write(decoded) // It fails only after release.
		writer.Close()
	}()
	return fmt.Sprint("/dev/fd/", reader.Fd()), func() { reader.Close() }
}

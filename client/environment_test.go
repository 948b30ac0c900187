package client_test

import (
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/client"
)

func TestLoadConfig(t *testing.T) {
	for _, name := range []string{
		"MOBULA_ENDPOINTS", "AWS_ENDPOINT_URL", "AWS_ENDPOINT_URL_S3", "AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY",
		"AWS_PROFILE", "AWS_DEFAULT_PROFILE", "AWS_CA_BUNDLE",
	} {
		t.Setenv(name, "")
	}
	configPath, credentialsPath := filepath.Join(t.TempDir(), "config"), filepath.Join(t.TempDir(), "credentials")
	t.Setenv("AWS_CONFIG_FILE", configPath)
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", credentialsPath)
	checkConfig := func(expected client.Config) {
		t.Helper()
		config, err := client.LoadConfig()
		require.NoError(t, err)
		assert.Equal(t, expected, config)
	}

	_, err := client.LoadConfig()
	assert.ErrorContains(t, err, "no endpoint is configured")
	t.Setenv("AWS_PROFILE", "lab")
	_, err = client.LoadConfig()
	assert.ErrorContains(t, err, `profile "lab"`)

	require.NoError(t, os.WriteFile(configPath, []byte("[profile lab]\r\nendpoint_url = http://127.0.0.1:1\r\n"), 0o600))
	_, err = client.LoadConfig()
	assert.ErrorContains(t, err, "no access key is configured")
	require.NoError(t, os.WriteFile(credentialsPath, []byte("[lab]\naws_access_key_id = A\naws_secret_access_key = B\n"), 0o600))
	checkConfig(client.Config{Endpoints: []string{"http://127.0.0.1:1"}, AccessKey: "A", SecretKey: "B"})
	utf16Config := "\xff\xfe" + strings.Join(strings.Split("[profile lab]\r\nendpoint_url = http://127.0.0.1:1\r\n", ""), "\x00") + "\x00"
	require.NoError(t, os.WriteFile(configPath, []byte(utf16Config), 0o600))
	require.NoError(t, os.WriteFile(credentialsPath, []byte("\ufeff[lab]\naws_access_key_id = A\naws_secret_access_key = B\n"), 0o600))
	checkConfig(client.Config{Endpoints: []string{"http://127.0.0.1:1"}, AccessKey: "A", SecretKey: "B"})

	t.Setenv("AWS_ENDPOINT_URL", "http://127.0.0.1:2")
	checkConfig(client.Config{Endpoints: []string{"http://127.0.0.1:2"}, AccessKey: "A", SecretKey: "B"})
	t.Setenv("MOBULA_ENDPOINTS", "http://127.0.0.1:3, http://127.0.0.1:4,")
	t.Setenv("AWS_ACCESS_KEY_ID", "C\r")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "D\r")
	checkConfig(client.Config{Endpoints: []string{"http://127.0.0.1:3", "http://127.0.0.1:4"}, AccessKey: "C", SecretKey: "D"})

	t.Setenv("MOBULA_ENDPOINTS", "127.0.0.1:3")
	_, err = client.NewFromEnvironment()
	assert.ErrorContains(t, err, "is not of the form http://")
}

func TestWrongSchemeIsNamedAndNotRetried(t *testing.T) {
	plainServer, tlsServer := httptest.NewServer(http.NotFoundHandler()), httptest.NewTLSServer(http.NotFoundHandler())
	defer plainServer.Close()
	defer tlsServer.Close()
	for endpoint, expected := range map[string]string{
		"https://" + plainServer.Listener.Addr().String(): "serves plain HTTP",
		"http://" + tlsServer.Listener.Addr().String():    "serves HTTPS",
	} {
		connection, err := client.New(client.Config{Endpoints: []string{endpoint}, AccessKey: "A", SecretKey: "B"})
		require.NoError(t, err)
		_, err = connection.ListJobs(t.Context())
		assert.ErrorContains(t, err, expected)
		assert.False(t, client.IsTransient(err), endpoint)
	}
}

package clients

import (
	"fmt"
	"io"
	"net/http"
	"time"
)

// recoveryTimeout bounds waits for a state that must come. It is no speed assertion.
const recoveryTimeout = 2 * time.Minute

// readFirstByte requests everything from offset, and closes the connection after one byte.
func readFirstByte(transport *http.Transport, url string, offset int) (byte, error) {
	request, err := http.NewRequest(http.MethodGet, url, nil)
	if err != nil {
		return 0, err
	}
	request.Header.Set("Range", fmt.Sprintf("bytes=%d-", offset))
	response, err := transport.RoundTrip(request)
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusPartialContent {
		return 0, fmt.Errorf("status is %s, expected 206", response.Status)
	}
	var first [1]byte
	_, err = io.ReadFull(response.Body, first[:])
	return first[0], err
}

// fetchMetrics returns "" for a node that does not answer.
func fetchMetrics(s *session, name string) string {
	for _, node := range s.cluster.Status.Nodes {
		if node.Name != name {
			continue
		}
		if response, err := http.Get("http://" + node.MetricsAddress + "/metrics"); err == nil {
			defer response.Body.Close()
			text, _ := io.ReadAll(response.Body)
			return string(text)
		}
	}
	return ""
}

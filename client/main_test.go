package client_test

import (
	"fmt"
	"log"
	"os"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/mobula-store/mobula/internal/job/sandbox"
	"github.com/mobula-store/mobula/internal/node/nodetest"
)

// testCluster serves all tests and examples of the package.
var testCluster *nodetest.Cluster

// mainScope is the testing.TB of a fixture that outlives every test, because examples have no testing.T.
type mainScope struct {
	testing.TB
	cleanups []func()
	failed   atomic.Bool
}

func (s *mainScope) Helper()                {}
func (s *mainScope) Name() string           { return "TestMain" }
func (s *mainScope) Cleanup(cleanup func()) { s.cleanups = append(s.cleanups, cleanup) }
func (s *mainScope) FailNow()               { panic("test cluster failed") }

func (s *mainScope) Errorf(format string, arguments ...any) {
	s.failed.Store(true)
	log.Printf(format, arguments...)
}

func (s *mainScope) TempDir() string {
	directory, err := os.MkdirTemp("", "mobula-client-test")
	checkError(err)
	s.Cleanup(func() { os.RemoveAll(directory) })
	return directory
}

func TestMain(m *testing.M) {
	sandbox.RunChildIfRequested()
	scope := &mainScope{}
	testCluster = nodetest.New(scope, nodetest.Options{Jobs: true})
	checkError(os.Setenv("MOBULA_ENDPOINTS", fmt.Sprintf("%s,%s", testCluster.EastURL, testCluster.WestURL)))
	checkError(os.Setenv("AWS_ACCESS_KEY_ID", testCluster.AccessKey))
	checkError(os.Setenv("AWS_SECRET_ACCESS_KEY", testCluster.SecretKey))
	status := m.Run()
	for _, cleanup := range slices.Backward(scope.cleanups) {
		cleanup()
	}
	if scope.failed.Load() {
		status = 1
	}
	os.Exit(status)
}

// Package operations tests what operators rely on, with real processes: metrics,
// logs, certificates, rolling restarts and the console.
package operations

import (
	"testing"

	"github.com/mobula-store/mobula/test/harness"
)

const repositoryRoot = "../.."

func TestMain(m *testing.M) { harness.Main(m) }

// Package tasks tests real tools, interactive shells and the resources that tasks use, with real processes.
package tasks

import (
	"testing"

	"github.com/mobula-store/mobula/test/harness"
)

const bucket = harness.Bucket

func TestMain(m *testing.M) { harness.Main(m) }

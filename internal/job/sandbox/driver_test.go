package sandbox_test

// The tests run real commands. Only an external test package can import the driver, which imports package sandbox.
import _ "github.com/mobula-store/mobula/internal/job/command"

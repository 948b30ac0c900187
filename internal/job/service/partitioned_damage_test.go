package service_test

import (
	"testing"
)

func TestDamageFailsAJobWithSeveralReducers(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startCluster(t, 1))
	small, large := generateGzip(1000), generateGzip(2<<20)
	f.putObjects(map[string]string{"in/a": small, "in/b": "text\n", "in/c": large})
	f.runJob(f.newSpec(reducePhase("wc -l", 3)))
	f.requireDamage(f.newSpec(mapPhase("head -c 1500"), reducePhase("wc -l", 3)), "reducers' input")

	for _, damaged := range []string{large[:len(large)-1], small[:100], small[:300] + "x" + small[301:]} {
		f.putObjects(map[string]string{"in/c": damaged})
		spec := f.newSpec(reducePhase("wc -l", 3))
		f.requireDamage(spec, "reducers' input")
		spec.AllowDamagedInputs = true
		f.runJob(spec)
	}
}

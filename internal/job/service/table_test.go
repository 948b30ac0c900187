package service_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	jobplan "github.com/mobula-store/mobula/internal/job/plan"
)

// newTableSpec replaces each @ of sheet with the URL of the fixture's bucket.
func (f *fixture) newTableSpec(sheet string, phases ...api.Phase) api.JobSpec {
	return api.JobSpec{Phases: phases, Tasks: strings.ReplaceAll(sheet, "@", f.getURL("")), Output: f.getURL("out/")}
}

func listResultCodes(results []*api.TaskResult) (codes []api.TaskErrorCode) {
	for _, result := range results {
		if codes = append(codes, ""); result.Error != nil {
			codes[len(codes)-1] = result.Error.Code
		}
	}
	return codes
}

func TestTables(t *testing.T) {
	t.Parallel()
	running := startCluster(t, 2)
	large := strings.Repeat("0123456789abcde\n", 1<<17)
	tests := map[string]func(f *fixture){
		"pairs with one base name": func(f *fixture) {
			f.putObjects(map[string]string{"t/x": "tumor\n", "n/x": "normal\n", "t/y": large, "n/y": ""})
			spec := f.newTableSpec("id,tumor,normal\n1,@t/x,@n/x\n2,@t/y,@n/y\n3,@n/x,@n/x\n",
				mapPhase(`echo $id $tumor $(cat "$tumor" "$normal" - | wc -c) "${MOBULA_INPUT_FILE-unset}"`))
			status, results := f.runToEnd(spec, api.JobSucceeded)
			require.Equal(f, "1 /input/tumor/x 13 unset\n2 /input/tumor/y 2097152 unset\n3 /input/tumor/x 14 unset\n", f.readOutputs(status.ID))
			require.Equal(f, map[string]string{"id": "2", "tumor": f.getURL("t/y"), "normal": f.getURL("n/y")}, results[1].Variables)
			require.Equal(f, f.getURL("out/"+status.ID+"/task-00001"), results[1].Output)
			require.Equal(f, []string{"task-00001", "task-00001"}, []string{results[1].Task, results[1].Input})
			f.waitUntil("the table's key is deleted", func() bool {
				return len(f.listKeys(jobplan.SharedBucket, f.getRecord(status.ID).Plan.Table.Key)) == 0
			})
		},
		"many objects with an empty one": func(f *fixture) {
			f.putNumbers(20)
			f.putObjects(map[string]string{"in/_SUCCESS": ""})
			require.Equal(f, "21 80\n", f.runJob(f.newTableSpec("files\n@in/\n", mapPhase(`echo $(ls "$files" | wc -l) $(cat "$files"/* | wc -c)`))))
		},
		"a cell is data": func(f *fixture) {
			f.putObjects(map[string]string{"a[1] $(b)*{c,d}.txt": "literal\n"})
			cells := []string{`$(touch x); "q" '`, "two\nlines", "-n", " spaces ", "*", "`id`\\", "a=b", "é\t;", "() { :; }"}
			sheet, expected := "cell,file\n", ""
			for _, cell := range cells {
				sheet += `"` + strings.ReplaceAll(cell, `"`, `""`) + `","@a[1] $(b)*{c,d}.txt"` + "\n"
				expected += "<" + cell + ">\nliteral\n"
			}
			for _, prefix := range []string{"", "trap : EXIT; "} {
				spec := f.newTableSpec(sheet+strings.Repeat(strings.TrimPrefix(sheet, "cell,file\n"), 9), mapPhase(prefix+`printf '<%s>\n' "$cell"; cat "$file"`))
				require.Equal(f, strings.Repeat(expected, 10), f.runJob(spec))
			}
		},
		"short tasks take the fast paths with empty stdin": func(f *fixture) {
			contents, sheet := map[string]string{}, "name,file\n"
			var counts, stdinCounts strings.Builder
			for index := range 300 {
				key := fmt.Sprintf("d%d/%d", index%3, index)
				contents[key], sheet = strings.Repeat("x\n", 200+index), sheet+fmt.Sprintf("n%d,@%s\n", index, key)
				fmt.Fprintf(&counts, "n%d %d\n", index, 200+index)
				stdinCounts.WriteString("0\n")
			}
			f.putObjects(contents)
			require.Equal(f, counts.String(), f.runJob(f.newTableSpec(sheet, mapPhase(`echo "$name$MOBULA_INPUT_FILE" $(wc -l < "$file")`))))
			require.Equal(f, counts.String(), f.runJob(f.newTableSpec(sheet, mapPhase(`grep -c x "$file"`), mapPhase(`echo $name $(cat); test -s "$file"`))))
			require.Equal(f, counts.String(), f.runJob(f.newTableSpec(sheet, mapPhase(`trap : EXIT; echo "$(printenv name) $(cat - "$file" | wc -l)"`))))
			for _, command := range []string{"wc -l", "trap : EXIT; wc -l", "zcat -f | grep -c x"} {
				require.Equal(f, stdinCounts.String(), f.runJob(f.newTableSpec(sheet, mapPhase(command))))
			}
			f.putObjects(map[string]string{"large": large})
			for command, expected := range map[string]string{"zcat -f | grep -c a": "0\n", `zcat -f "$file" | grep -c a`: "131072\n"} {
				spec := f.newTableSpec("file\n"+strings.Repeat("@large\n", 8), mapPhase(command))
				require.Equal(f, strings.Repeat(expected, 8), f.runJob(spec))
			}
		},
		"directories": func(f *fixture) {
			contents := map[string]string{"q/a/1.sf": "a", "q/b/1.sf": "b", "q/b/.2.sf": "", "q/b/other": ""}
			for index := range 40 {
				contents[fmt.Sprint("many/", index)] = strings.Repeat("x", 1000)
			}
			f.putObjects(contents)
			spec := f.newTableSpec("d\n@q/b/\n@q/*/*.sf\n\"@q/{b,a}/1.sf\"\n@q/*.none\n\"@q/{a,c}/1.sf\"\n@none/\n",
				mapPhase(`cd "$d"; echo $(find . -type f | sort)`))
			status, results := f.runToEnd(spec, api.JobFailed)
			require.Equal(f, "./.2.sf ./1.sf ./other\n./a/1.sf ./b/1.sf\n./a/1.sf ./b/1.sf\n", f.readOutputs(status.ID))
			require.Equal(f, []api.TaskErrorCode{"", "", "", api.InputNotFound, api.InputNotFound, api.InputNotFound}, listResultCodes(results))
			require.Equal(f, "40000\n", f.runJob(f.newTableSpec("d\n@many/\n", mapPhase(`cat "$d"/* | wc -c`))))
		},
		"sidecars and the dry run": func(f *fixture) {
			f.putObjects(map[string]string{"a.bam": "aa", "a.bam.bai": "i", "b.bam": "b", "ref.fa": "rrrr"})
			spec := f.newTableSpec("bam,ref\n@a.bam,@ref.fa\n@b.bam,@ref.fa\n@c.bam,@ref.fa\n", mapPhase(`cat "$bam.bai"; ls "${ref%/*}"`))
			spec.Sidecars = []string{".bai"}
			status, results := f.runToEnd(spec, api.JobFailed)
			require.Equal(f, "iref.fa\n", f.readOutputs(status.ID))
			require.Equal(f, []api.TaskErrorCode{"", api.InputNotFound, api.InputNotFound}, listResultCodes(results))
			dryRun, err := f.jobs.DryRunJob(f.Context(), f.user, &spec)
			require.NoError(f, err)
			missing := []string{f.getURL("b.bam.bai"), f.getURL("c.bam"), f.getURL("c.bam.bai"), f.getURL("ref.fa.bai")}
			require.Equal(f, &api.DryRun{InputCount: 3, InputBytes: 7, Missing: missing}, dryRun)
		},
		"values vary fastest in input order": func(f *fixture) {
			f.putObjects(map[string]string{"in/a": "A", "in/b": "B", "z": "Z"})
			spec := f.newSpec(mapPhase(`echo $(cat) $x $y`))
			spec.Inputs = []string{f.getURL("z"), f.getURL("in/")}
			spec.Each = []api.Each{{Name: "x", Values: []string{"2", "1"}}, {Name: "y", Values: []string{"s3://text/only", "q"}}}
			status, results := f.runToEnd(spec, api.JobSucceeded)
			expected := ""
			for _, content := range []string{"Z", "A", "B"} {
				expected += fmt.Sprintf("%s 2 s3://text/only\n%[1]s 2 q\n%[1]s 1 s3://text/only\n%[1]s 1 q\n", content)
			}
			require.Equal(f, expected, f.readOutputs(status.ID))
			require.EqualValues(f, 12, status.InputCount)
			require.Equal(f, f.getURL("in/a"), results[5].Input)
		},
		"reuse matches variables and versions one to one": func(f *fixture) {
			f.putObjects(map[string]string{"a": "a", "b": "b", "d/1": "1"})
			command := mapPhase(`echo $n $(find "$f" -type f | sort | xargs cat) $RANDOM$RANDOM$RANDOM`)
			first, _ := f.runToEnd(f.newTableSpec("n,f\n1,@a\n1,@a\n2,@b\n3,@d/\n4,@a\n", command), api.JobSucceeded)
			f.putObjects(map[string]string{"b": "B", "d/2": "2"})
			spec := f.newTableSpec("f,n\n@a,5\n@a,4\n@a,1\n@b,2\n@d/,3\n@a,1\n@a,1\n", command)
			spec.Reuse = first.ID
			second, results := f.runToEnd(spec, api.JobSucceeded)
			for index, isReused := range []bool{false, true, true, false, false, true, false} {
				require.Equal(f, isReused, results[index].Reused, "row %d", index)
			}
			before, after := strings.Split(f.readOutputs(first.ID), "\n"), strings.Split(f.readOutputs(second.ID), "\n")
			require.Equal(f, []string{before[4], before[0], before[1]}, []string{after[1], after[2], after[5]})
		},
		"a retry has the pinned rows": func(f *fixture) {
			f.putObjects(map[string]string{"a": "old\n"})
			spec := f.newTableSpec("f,size\n@a,1\n@a,2000000\n", mapPhase(`head -c $size /dev/zero > big; cat "$f"`))
			spec.Limits.DiskBytes = 1 << 20
			status, _ := f.runToEnd(spec, api.JobFailed)
			f.putObjects(map[string]string{"a": "new\n"})
			id, err := f.jobs.RetryJob(f.Context(), f.user, status.ID, &api.RetryRequest{Limits: api.Limits{DiskBytes: 1 << 30}})
			require.NoError(f, err)
			status, _ = f.waitForEnd(id, api.JobSucceeded)
			require.Equal(f, "old\nold\n", f.readOutputs(id))
			require.EqualValues(f, 1, status.ReusedCount)
		},
		"a row that runs again replaces only its own files": func(f *fixture) {
			f.putObjects(map[string]string{"a": "x", "b": "y"})
			spec := f.newTableSpec("n,f\n1,@a\n2,@b\n3,@b\n", mapPhase(`echo > "$MOBULA_OUTPUT_DIR/$n.$(cat "$f")"`))
			spec.Publish = f.getURL("published/")
			first, _ := f.runToEnd(spec, api.JobSucceeded)
			f.putObjects(map[string]string{"b": "z"})
			spec.Tasks, spec.Reuse, spec.Overwrite = f.newTableSpec("n,f\n2,@b\n1,@a\n").Tasks, first.ID, true
			require.Contains(f, f.runToError(spec).Error, f.getURL("published/3.y"))
			require.Equal(f, []string{"published/1.x", "published/2.z", "published/3.y"}, f.listKeys(f.bucket, "published/"))
			for _, key := range []string{"published/2.z", "out/" + first.ID + "/task-00001"} {
				input, _ := f.getObject(key).DescribeInput()
				require.Equal(f, fmt.Sprintf(`f=%q n="2"`, f.getURL("b")), jobplan.FormatInput(input, true))
				require.Empty(f, jobplan.FormatInput(input, false))
			}
		},
		"a damaged object of a row fails it": func(f *fixture) {
			f.putObjects(map[string]string{"good": large, "cut.gz": "\x1f\x8b\x08\x00\x00\x00\x00\x00\x00\x03\x4b\x4c"})
			spec := f.newTableSpec("a,b\n@good,@cut.gz\n@cut.gz,\n", mapPhase(`cat "$a" $b | wc -c`))
			_, results := f.runToEnd(spec, api.JobFailed)
			require.Equal(f, []api.TaskErrorCode{api.NonZeroExit, api.NonZeroExit}, listResultCodes(results))
		},
		"rows share the copies of the objects that their node lacks": func(f *fixture) {
			contents, sheet := map[string]string{}, "a,b\n"
			for index := range 4 {
				contents[fmt.Sprint(index)] = strings.Repeat(large[:len(large)-16*index], 5)
			}
			var expected strings.Builder
			for index := range 16 {
				sheet += fmt.Sprintf("@%d,@%d\n", index/4, index%4)
				fmt.Fprintln(&expected, len(contents[fmt.Sprint(index/4)])+len(contents[fmt.Sprint(index%4)]))
			}
			f.putObjects(contents)
			require.Equal(f, expected.String(), f.runJob(f.newTableSpec(sheet, mapPhase(`cat "$a" "$b" | wc -c`))))
		},
		"a row runs beside its largest object": func(f *fixture) {
			contents, sheet := map[string]string{}, "small,large\n"
			for index := range 6 {
				contents[fmt.Sprint("s", index)], contents[fmt.Sprint("l", index)] = large[:1000], large[:50_000]
				sheet += fmt.Sprintf("@s%d,@l%[1]d\n", index)
			}
			f.putObjects(contents)
			status, _ := f.runToEnd(f.newTableSpec(sheet, mapPhase(`cat "$small" "$large" | wc -c`)), api.JobSucceeded)
			require.Equal(f, strings.Repeat("51000\n", 6), f.readOutputs(status.ID))
			require.Zero(f, status.RemoteInputCount)
		},
	}
	for name, test := range tests {
		t.Run(name, func(t *testing.T) { test(newFixture(t, running)) })
	}
}

func TestGroups(t *testing.T) {
	t.Parallel()
	running := startCluster(t, 1)
	groupBy := func(name, command string) api.Phase {
		return api.Phase{Type: api.Reduce, Command: command, GroupBy: name}
	}
	const listGroup = `echo "$MOBULA_GROUP:" $(cat)`
	tests := map[string]func(f *fixture){
		"in the order of their first tasks": func(f *fixture) {
			spec := f.newTableSpec("family,sample,lane\nf,z,1\ng,a,2\nf,z,3\nf,y,4\ng,e,\n", mapPhase(`printf "$lane"`), groupBy("sample", listGroup))
			status, results := f.runToEnd(spec, api.JobSucceeded)
			require.Equal(f, "z: 1 3\na: 2\ny: 4\ne:\n", f.readOutputs(status.ID))
			require.Equal(f, "z", *results[5].Group)
			require.EqualValues(f, 4, status.GroupCount)

			spec.Phases = append(spec.Phases, groupBy("family", listGroup), reducePhase("tr '\\n' /", 1))
			require.Equal(f, "f: z: 1 3 y: 4/g: a: 2 e:/", f.runJob(spec))

			spec.Phases[2].GroupBy = "lane"
			_, refusal := f.jobs.SubmitJob(f.Context(), f.user, &api.SubmitRequest{Spec: spec})
			require.ErrorContains(f, refusal, "line 6: the column lane of group-by is empty")
			spec.Tasks = strings.Replace(spec.Tasks, "e,\n", "e,5\n", 1)
			status, err := f.jobs.GetStatus(f.Context(), f.user, f.submitJob(spec), int(waitTimeout.Milliseconds()))
			require.NoError(f, err)
			require.Contains(f, status.Error, `earlier group "z" differ in it`)
		},
		"with failed tasks": func(f *fixture) {
			spec := f.newTableSpec("g,n\na,1\nb,2\nb,x\nc,x\n", mapPhase(`test $n != x || exit 1; echo $n`), groupBy("g", listGroup))
			status, results := f.runToEnd(spec, api.JobFailed)
			require.Equal(f, "a: 1\n", f.readOutputs(status.ID))
			require.Equal(f, []api.TaskErrorCode{"", api.UpstreamFailed, api.UpstreamFailed}, listResultCodes(results[4:]))

			spec.Phases = append(spec.Phases, reducePhase("cat", 1))
			_, results = f.runToEnd(spec, api.JobFailed)
			require.Equal(f, api.UpstreamFailed, results[7].Error.Code)

			spec.AllowPartial = true
			status, _ = f.runToEnd(spec, api.JobFailed)
			require.Equal(f, "a: 1\nb: 2\n", f.readOutputs(status.ID))
		},
		"after a failed reduce task": func(f *fixture) {
			bySample := api.Phase{Type: api.Reduce, Command: `cat; [ $sample != b ]`, GroupBy: "sample"}
			spec := f.newTableSpec("sample,family\na,1\nb,1\nc,2\n", mapPhase("echo $sample"), bySample,
				api.Phase{Type: api.Reduce, Command: "cat", GroupBy: "family"})
			spec.AllowPartial = true
			status, results := f.runToEnd(spec, api.JobFailed)
			require.Equal(f, "c\n", f.readOutputs(status.ID))
			require.Equal(f, api.UpstreamFailed, results[6].Error.Code)
		},
		"by key": func(f *fixture) {
			f.putObjects(map[string]string{"in/s2_L1": "1\n", "in/s1_L1": "2\n", "in/s2_L2": "3\n", "in/readme": "4\n"})
			reduce := api.Phase{Type: api.Reduce, Command: listGroup, GroupByKey: `/(s\d)_`}
			for _, phases := range [][]api.Phase{{reduce}, {mapPhase("cat"), reduce}} {
				status, results := f.runToEnd(f.newSpec(phases...), api.JobFailed)
				require.Equal(f, "s1: 2\ns2: 1 3\n", f.readOutputs(status.ID))
				require.Contains(f, results[0].Error.Message, "does not match --group-by-key")
			}
		},
		"of files": func(f *fixture) {
			merge := api.Phase{Type: api.ReduceFiles, Command: `echo $g $(ls $MOBULA_INPUT_DIR) $(cat)`, GroupBy: "g"}
			spec := f.newTableSpec("g,n\na,1\nb,1\na,2\n", mapPhase(`echo $g$n | tee $MOBULA_OUTPUT_DIR/$n`), merge)
			require.Equal(f, "a 1 2 a1 a2\nb 1 b1\n", f.runJob(spec))
		},
		"too large to travel with their tasks": func(f *fixture) {
			merge := api.Phase{Type: api.ReduceFiles, Command: `echo $g $(ls $MOBULA_INPUT_DIR | wc -l) $(cat)`, GroupBy: "g"}
			spec := f.newTableSpec("padding\n"+strings.Repeat("p", 100_000)+"\n", mapPhase(`printf $g | tee $MOBULA_OUTPUT_DIR/$n`), merge)
			spec.Each = []api.Each{{Name: "n", Values: strings.Split("abcdefghijklmnopqrstuvwxy", "")}, {Name: "g", Values: []string{"1", "2"}}}
			require.Equal(f, "1 25"+strings.Repeat(" 1", 25)+"\n2 25"+strings.Repeat(" 2", 25)+"\n", f.runJob(spec))
		},
		"with kept paths": func(f *fixture) {
			f.putObjects(map[string]string{"q/a/x.sf": "", "q/b/x.sf": "", "r/c/y.sf": "", "r/d/y.sf": "", "s/z.sf": ""})
			spec := f.newSpec(api.Phase{Type: api.ReduceFiles, Command: `cd $MOBULA_INPUT_DIR; echo $(find . -type f | sort)`})
			spec.Inputs = []string{f.getURL("q/*/x.sf"), f.getURL("s/z.sf"), f.getURL("r/{c,d}/y.sf")}
			_, results := f.runToEnd(spec, api.JobFailed)
			require.Contains(f, results[5].Error.Message, "--keep-paths")
			spec.KeepPaths = true
			require.Equal(f, "./a/x.sf ./b/x.sf ./c/y.sf ./d/y.sf ./z.sf\n", f.runJob(spec))
			spec.Inputs = []string{f.getURL("q/a/x.sf"), f.getURL("q/b/x.sf")}
			_, results = f.runToEnd(spec, api.JobFailed)
			require.Contains(f, results[2].Error.Message, "select both with one prefix")
		},
	}
	for name, test := range tests {
		t.Run(name, func(t *testing.T) { test(newFixture(t, running)) })
	}
}

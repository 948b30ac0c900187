package client_test

import (
	"context"
	"fmt"
	"log"
	"os"
	"strings"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/client"
)

func checkError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

// connect reads MOBULA_ENDPOINTS, AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, and creates a bucket.
func connect(ctx context.Context, bucket string) *client.Client {
	c, err := client.NewFromEnvironment()
	checkError(err)
	checkError(c.CreateBucket(ctx, bucket))
	return c
}

func Example() {
	ctx := context.Background()
	c := connect(ctx, "notes")
	defer c.Close()

	_, err := c.PutObject(ctx, "notes", "2027/a.txt", []byte("GATTACA"), client.PutOptions{})
	checkError(err)
	for object, err := range c.ListObjects(ctx, "notes", client.ListOptions{Prefix: "2027/"}) {
		checkError(err)
		data, _, err := c.GetObject(ctx, "notes", object.Key)
		checkError(err)
		fmt.Println(object.Key, object.Size, string(data))
	}
	// Output: 2027/a.txt 7 GATTACA
}

func ExampleClient_UploadStream() {
	ctx := context.Background()
	c := connect(ctx, "streams")
	defer c.Close()

	_, err := c.UploadStream(ctx, "streams", "reads.fq", strings.NewReader("@read1\n"), client.UploadOptions{})
	checkError(err)
	status, err := c.StatObject(ctx, "streams", "reads.fq")
	checkError(err)
	fmt.Println(status.Size, "bytes in", len(status.Copies), "copies")
	// Output: 7 bytes in 2 copies
}

func ExampleClient_SubmitJob() {
	ctx := context.Background()
	c := connect(ctx, "runs")
	defer c.Close()
	for _, key := range []string{"a.txt", "b.txt"} {
		_, err := c.PutObject(ctx, "runs", key, []byte("GATTACA\nACGT\n"), client.PutOptions{})
		checkError(err)
	}

	id, err := c.SubmitJob(ctx, &api.JobSpec{
		Inputs: []string{"s3://runs/*.txt"},
		Phases: []api.Phase{{Type: api.Map, Command: "grep GATTACA"}, {Type: api.Reduce, Command: "wc -l"}},
	})
	checkError(err)
	status, err := c.WaitJob(ctx, id, client.WaitOptions{})
	checkError(err)
	fmt.Println(status.State)
	checkError(c.WriteJobOutputs(ctx, id, os.Stdout))
	// Output:
	// succeeded
	// 2
}

package cli

import (
	"context"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/client"
)

// maxConfirmationRequestCount is the number of batches in flight.
const maxConfirmationRequestCount = 4

// confirmationBatcher combines the concurrent questions of a sync, whether a node confirms a copy of a key, into few requests.
type confirmationBatcher struct{ queries chan confirmationQuery }

type confirmationQuery struct {
	key    string
	answer chan<- client.ObjectInfo
}

func startConfirmationBatcher(ctx context.Context, connection *client.Client, bucket string) *confirmationBatcher {
	b := &confirmationBatcher{make(chan confirmationQuery, api.MaxConfirmedKeyCount)}
	go func() {
		slots := make(chan struct{}, maxConfirmationRequestCount)
		for first := range b.queries {
			slots <- struct{}{}
			batch := []confirmationQuery{first}
			for len(b.queries) > 0 && len(batch) < api.MaxConfirmedKeyCount {
				batch = append(batch, <-b.queries)
			}
			go func() {
				answerQueries(ctx, connection, bucket, batch)
				<-slots
			}()
		}
	}()
	return b
}

func answerQueries(ctx context.Context, connection *client.Client, bucket string, batch []confirmationQuery) {
	keys := make([]string, len(batch))
	for index, query := range batch {
		keys[index] = query.key
	}
	objects, _ := connection.ListConfirmedObjects(ctx, bucket, keys) // An error confirms no key.
	objectByKey := make(map[string]client.ObjectInfo, len(objects))
	for _, object := range objects {
		objectByKey[object.Key] = object
	}
	for _, query := range batch {
		query.answer <- objectByKey[query.key]
	}
}

// findObject returns an object without a key if none is confirmed.
func (b *confirmationBatcher) findObject(key string) client.ObjectInfo {
	answer := make(chan client.ObjectInfo, 1)
	b.queries <- confirmationQuery{key, answer}
	return <-answer
}

// stop follows the last call of findObject.
func (b *confirmationBatcher) stop() { close(b.queries) }

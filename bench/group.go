package bench

import (
	"context"
	"encoding/json"
	"fmt"
	"time"

	"github.com/mobula-store/mobula/client"
	"github.com/mobula-store/mobula/internal/wait"
)

// groupPollInterval bounds the time between two client machines' leaving a barrier.
const groupPollInterval = 20 * time.Millisecond

// isFollower reports whether another machine of Config.Group submits the jobs.
func (t *Target) isFollower() bool { return t.config.Group != "" && t.config.ClientIndex > 0 }

func (t *Target) getMessageKey(step string, clientIndex int) string {
	return fmt.Sprintf("groups/%s/%s/%d", t.config.Group, step, clientIndex)
}

// sendMessage fails if an earlier run has used the group's name, since its messages would open every barrier.
func (t *Target) sendMessage(ctx context.Context, step string, message []byte) error {
	if t.config.Group == "" {
		return nil
	}
	key := t.getMessageKey(step, t.config.ClientIndex)
	if _, err := t.getClient(0).PutObject(ctx, t.bucket, key, message, client.PutOptions{IfAbsent: true}); err != nil {
		return fmt.Errorf("create %s; each run needs a new group name: %w", key, err)
	}
	return nil
}

func (t *Target) receiveMessage(ctx context.Context, step string, clientIndex int) ([]byte, error) {
	for {
		message, _, err := t.getClient(0).GetObject(ctx, t.bucket, t.getMessageKey(step, clientIndex))
		if !client.IsNotFound(err) {
			return message, err
		}
		wait.Pause(ctx, groupPollInterval)
	}
}

// exchangeMessages is a barrier of the machines of Config.Group. It returns each one's message.
func (t *Target) exchangeMessages(ctx context.Context, step string, message []byte) ([][]byte, error) {
	if t.config.Group == "" {
		return [][]byte{message}, nil
	}
	if err := t.sendMessage(ctx, step, message); err != nil {
		return nil, err
	}
	messages := make([][]byte, t.config.ClientCount)
	return messages, forEachIndex(ctx, len(messages), len(messages), func(ctx context.Context, index int) (err error) {
		messages[index], err = t.receiveMessage(ctx, step, index)
		return err
	})
}

// waitForStart returns once the group's other machines have reached the same step, and at the earliest warmup before Config.StartTime.
func (t *Target) waitForStart(ctx context.Context, step string, warmup time.Duration) error {
	_, err := t.exchangeMessages(ctx, step, nil)
	wait.Pause(ctx, time.Until(t.config.StartTime.Add(-warmup)))
	return err
}

// MergeGroupReports combines report with those of the other machines of Config.Group.
func (t *Target) MergeGroupReports(ctx context.Context, report *Report) (*Report, error) {
	encoded, err := json.Marshal(report)
	if err != nil {
		return nil, err
	}
	messages, err := t.exchangeMessages(ctx, "report", encoded)
	if err != nil {
		return nil, err
	}
	return MergeReports(messages)
}

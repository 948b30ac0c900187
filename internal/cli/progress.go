package cli

import (
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/vbauerster/mpb/v8"
	"github.com/vbauerster/mpb/v8/decor"
)

// progressBar shows progress on a terminal. On any other stream it prints only messages. It is safe for concurrent use.
type progressBar struct {
	container *mpb.Progress // Nil without a terminal.
	bar       *mpb.Bar

	mutex                    sync.Mutex
	stderr                   io.Writer
	formatAmount             func(int64) string
	startTime                time.Time
	baseline, current, total int64
	note                     string
}

func formatBytes(byteCount int64) string { return humanize.IBytes(uint64(byteCount)) }

func newProgressBar(stderr io.Writer, formatAmount func(int64) string) *progressBar {
	p := &progressBar{stderr: stderr, formatAmount: formatAmount, startTime: time.Now()}
	if isTerminal(stderr) {
		p.container = mpb.New(mpb.WithOutput(stderr))
		p.bar = p.container.AddBar(0, mpb.BarWidth(30), mpb.AppendDecorators(decor.Any(func(decor.Statistics) string { return p.describe() })))
	}
	return p
}

func (p *progressBar) describe() string {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	text := p.formatAmount(p.current)
	if p.total > 0 {
		text += " of " + p.formatAmount(p.total)
	}
	if rate := float64(p.current-p.baseline) / time.Since(p.startTime).Seconds(); rate > 0 {
		if rate >= 1 {
			text += ", " + p.formatAmount(int64(rate)) + "/s"
		}
		if p.current < p.total {
			text += fmt.Sprintf(", %v left", time.Duration(float64(p.total-p.current)/rate+1)*time.Second)
		}
	}
	return text + p.note
}

// update calls change with the mutex held.
func (p *progressBar) update(change func()) {
	if p.bar == nil {
		return
	}
	p.mutex.Lock()
	change()
	current, total := p.current, p.total
	p.mutex.Unlock()
	p.bar.SetTotal(total, false)
	p.bar.SetCurrent(current)
}

func (p *progressBar) addTotal(amount int64) { p.update(func() { p.total += amount }) }

func (p *progressBar) addProgress(amount int64) { p.update(func() { p.current += amount }) }

// setProgress reports work that may have begun earlier. The rate counts from the first call.
func (p *progressBar) setProgress(current, total int64, note string) {
	p.update(func() {
		if p.total == 0 {
			p.baseline, p.startTime = current, time.Now()
		}
		p.current, p.total, p.note = current, total, note
	})
}

// printMessage prints one escaped line above the bar.
func (p *progressBar) printMessage(format string, arguments ...any) {
	line := escapeText(fmt.Sprintf(format, arguments...))
	if p.container != nil {
		fmt.Fprintln(p.container, line)
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	fmt.Fprintln(p.stderr, line)
}

// close removes the bar.
func (p *progressBar) close() {
	if p.bar != nil {
		p.bar.Abort(true)
		p.container.Wait()
	}
}

package consensus

import (
	"context"
	"fmt"
	"log/slog"
)

// libraryLogger adapts slog to the loggers of Raft and Pebble. Their informational
// messages become debug messages, and their fatal errors become panics.
type libraryLogger struct{ logger *slog.Logger }

func (l libraryLogger) logFormatted(level slog.Level, format string, values ...any) {
	if l.logger.Enabled(context.Background(), level) {
		l.logger.Log(context.Background(), level, fmt.Sprintf(format, values...))
	}
}

func (l libraryLogger) Debug(...any)          {}
func (l libraryLogger) Debugf(string, ...any) {}
func (l libraryLogger) Info(values ...any)    { l.Infof("%s", fmt.Sprint(values...)) }
func (l libraryLogger) Warning(values ...any) { l.Warningf("%s", fmt.Sprint(values...)) }
func (l libraryLogger) Error(values ...any)   { l.Errorf("%s", fmt.Sprint(values...)) }
func (l libraryLogger) Fatal(values ...any)   { l.Panic(values...) }
func (l libraryLogger) Panic(values ...any)   { panic(fmt.Sprint(values...)) }

func (l libraryLogger) Infof(format string, values ...any) {
	l.logFormatted(slog.LevelDebug, format, values...)
}

func (l libraryLogger) Warningf(format string, values ...any) {
	l.logFormatted(slog.LevelWarn, format, values...)
}

func (l libraryLogger) Errorf(format string, values ...any) {
	l.logFormatted(slog.LevelError, format, values...)
}

func (l libraryLogger) Fatalf(format string, values ...any) { l.Panicf(format, values...) }
func (l libraryLogger) Panicf(format string, values ...any) { panic(fmt.Sprintf(format, values...)) }

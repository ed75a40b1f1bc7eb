package etcdserver

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"time"

	"go.uber.org/zap"
	"go.uber.org/zap/zapcore"
)

// newZapLogger forwards etcd's warnings and errors to logger, each message at most once in 10 s: etcd repeats some
// for every heartbeat to an unreachable member.
func newZapLogger(logger *slog.Logger) *zap.Logger {
	core := slogCore{LevelEnabler: zapcore.WarnLevel, logger: logger.With("component", "etcd")}
	return zap.New(zapcore.NewSamplerWithOptions(core, 10*time.Second, 1, 0))
}

type slogCore struct {
	zapcore.LevelEnabler
	logger *slog.Logger
}

func (c slogCore) With(fields []zapcore.Field) zapcore.Core {
	return slogCore{LevelEnabler: c.LevelEnabler, logger: c.logger.With(convertFields(fields)...)}
}

func (c slogCore) Check(entry zapcore.Entry, checked *zapcore.CheckedEntry) *zapcore.CheckedEntry {
	if !c.Enabled(entry.Level) {
		return checked
	}
	return checked.AddCore(entry, c)
}

func (c slogCore) Write(entry zapcore.Entry, fields []zapcore.Field) error {
	level := slog.LevelWarn
	if entry.Level > zapcore.WarnLevel {
		level = slog.LevelError
	}
	c.logger.Log(context.Background(), level, entry.Message, convertFields(fields)...)
	return nil
}

func (slogCore) Sync() error { return nil }

func convertFields(fields []zapcore.Field) []any {
	encoder := zapcore.NewMapObjectEncoder()
	for _, field := range fields {
		field.AddTo(encoder)
	}
	var attributes []any
	for _, key := range slices.Sorted(maps.Keys(encoder.Fields)) {
		attributes = append(attributes, slog.Any(key, encoder.Fields[key]))
	}
	return attributes
}

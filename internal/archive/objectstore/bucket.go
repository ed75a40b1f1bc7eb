package objectstore

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"net"
	"net/http"
	"net/url"
	"os"
	"strings"
	"sync/atomic"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

// maxIdleConnectionCount keeps a connection for each concurrent upload of an archiver.
const maxIdleConnectionCount = 256

// bucketStore keeps objects in an S3 bucket that supports conditional writes.
type bucketStore struct {
	client         minio.Core
	bucket, prefix string
	// isVersioned reports that a write has returned a version ID.
	isVersioned atomic.Bool
}

// openBucket takes the endpoint and the region from the query, or else from the variables that AWS's own tools read.
func openBucket(location *url.URL) (Store, error) {
	query := location.Query()
	for name := range query {
		if name != "endpoint" && name != "region" && name != "credentials" {
			return nil, fmt.Errorf("archive URL has the parameter %q, expected endpoint, region or credentials", name)
		}
	}
	rawEndpoint := cmp.Or(query.Get("endpoint"), os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL"), "https://s3.amazonaws.com")
	endpoint, err := url.Parse(rawEndpoint)
	if err != nil || endpoint.Scheme != "http" && endpoint.Scheme != "https" || endpoint.Host == "" || strings.Trim(endpoint.Path, "/") != "" {
		return nil, fmt.Errorf("archive endpoint is %q, expected https://HOST or http://HOST", rawEndpoint)
	}
	options := minio.Options{
		Secure: endpoint.Scheme == "https", Region: cmp.Or(query.Get("region"), os.Getenv("AWS_REGION")),
		MaxRetries: 1, // Callers retry. A repeated conditional write would report its own first attempt as a conflict.
	}
	if options.Creds, err = selectCredentials(query.Get("credentials")); err != nil {
		return nil, err
	}
	transport, err := minio.DefaultTransport(options.Secure)
	if err != nil {
		return nil, err
	}
	transport.MaxIdleConns, transport.MaxIdleConnsPerHost, options.Transport = maxIdleConnectionCount, maxIdleConnectionCount, transport
	client, err := minio.NewCore(endpoint.Host, &options)
	if err != nil {
		return nil, fmt.Errorf("archive endpoint %q: %w", rawEndpoint, err)
	}
	return &bucketStore{client: *client, bucket: location.Host, prefix: strings.TrimPrefix(strings.Trim(location.Path, "/")+"/", "/")}, nil
}

// selectCredentials asks a metadata service only if the URL says so.
func selectCredentials(source string) (*credentials.Credentials, error) {
	switch {
	case source == "iam":
		return credentials.NewIAM(""), nil
	case source != "":
		return nil, fmt.Errorf("archive URL has credentials=%q, expected iam", source)
	case os.Getenv("AWS_ACCESS_KEY_ID") == "" || os.Getenv("AWS_SECRET_ACCESS_KEY") == "":
		return nil, errors.New("an s3:// archive URL needs AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY in the environment, or credentials=iam")
	}
	return credentials.NewEnvAWS(), nil
}

// isMissingKey requires an error document, because the client reports any other 404 as NoSuchKey too.
func isMissingKey(err error) bool {
	response := minio.ToErrorResponse(err)
	return response.Code == minio.NoSuchKey && response.XMLName.Local != ""
}

func (b *bucketStore) convertError(key string, err error) error {
	switch response := minio.ToErrorResponse(err); {
	case err == nil:
		return nil
	case isMissingKey(err):
		err = ErrNotFound
	case response.Code == minio.NoSuchKey:
		err = errors.New("the endpoint answered 404 without an S3 error document, as a proxy does that has no server")
	case response.StatusCode == http.StatusPreconditionFailed || response.Code == "ConditionalRequestConflict":
		err = ErrConflict
	}
	return fmt.Errorf("s3://%s/%s%s: %w", b.bucket, b.prefix, key, err)
}

func (b *bucketStore) Get(ctx context.Context, key string) ([]byte, Version, error) {
	body, info, _, err := b.client.GetObject(ctx, b.bucket, b.prefix+key, minio.GetObjectOptions{})
	if err != nil {
		return nil, "", b.convertError(key, err)
	}
	defer body.Close()
	data, err := io.ReadAll(body)
	return data, Version(info.ETag), b.convertError(key, err)
}

func (b *bucketStore) OpenRange(ctx context.Context, key string, offset, size int64) (io.ReadCloser, error) {
	var options minio.GetObjectOptions
	if err := options.SetRange(offset, offset+size-1); err != nil {
		return nil, err
	}
	body, _, _, err := b.client.GetObject(ctx, b.bucket, b.prefix+key, options)
	return body, b.convertError(key, err)
}

// Put sends no digest, which would cost more CPU time than the rest of an archiver. Readers verify the index's checksums.
func (b *bucketStore) Put(ctx context.Context, key string, slices ...[]byte) error {
	body := append(net.Buffers(nil), slices...)
	info, err := b.client.PutObject(ctx, b.bucket, b.prefix+key, &body, measureSize(slices), "", "", minio.PutObjectOptions{DisableContentSha256: true})
	if info.VersionID != "" {
		b.isVersioned.Store(true)
	}
	return b.convertError(key, err)
}

func (b *bucketStore) CompareAndSwap(ctx context.Context, key string, expected Version, data []byte) (Version, error) {
	options := minio.PutObjectOptions{DisableContentSha256: true}
	if expected == "" {
		options.SetMatchETagExcept("*")
	} else {
		options.SetMatchETag(string(expected))
	}
	info, err := b.client.PutObject(ctx, b.bucket, b.prefix+key, bytes.NewReader(data), int64(len(data)), "", "", options)
	if isMissingKey(err) {
		err = ErrConflict
	}
	return Version(info.ETag), b.convertError(key, err)
}

func (b *bucketStore) List(ctx context.Context, prefix, afterKey string) iter.Seq2[Entry, error] {
	return func(yield func(Entry, error) bool) {
		options := minio.ListObjectsOptions{Prefix: b.prefix + prefix}
		if afterKey != "" {
			options.StartAfter = b.prefix + afterKey
		}
		for object := range b.client.ListObjectsIter(ctx, b.bucket, options) {
			if strings.HasSuffix(object.Key, "/") {
				continue
			}
			entry := Entry{Key: strings.TrimPrefix(object.Key, b.prefix), ModifiedAt: object.LastModified}
			if !yield(entry, b.convertError(prefix, object.Err)) || object.Err != nil {
				return
			}
		}
		if ctx.Err() != nil { // The client ends a canceled listing as if it were complete.
			yield(Entry{}, ctx.Err())
		}
	}
}

func (b *bucketStore) Delete(ctx context.Context, keys ...string) error {
	if isDeleted, err := b.deleteVersions(ctx, keys, false); isDeleted || err != nil {
		return err
	}
	objects := make([]minio.ObjectInfo, len(keys))
	for index, key := range keys {
		objects[index].Key = b.prefix + key
	}
	return b.removeObjects(ctx, objects)
}

// removeObjects sends one request per 1,000 objects.
func (b *bucketStore) removeObjects(ctx context.Context, removed []minio.ObjectInfo) error {
	objects := make(chan minio.ObjectInfo, len(removed))
	for _, object := range removed {
		objects <- object
	}
	close(objects)
	var firstErr error
	for failure := range b.client.RemoveObjects(ctx, b.bucket, objects, minio.RemoveObjectsOptions{}) {
		firstErr = cmp.Or(firstErr, b.convertError(strings.TrimPrefix(failure.ObjectName, b.prefix), failure.Err))
	}
	return cmp.Or(firstErr, ctx.Err())
}

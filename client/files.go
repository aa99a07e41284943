package client

import (
	"context"
	"io"
	"net/http"
	"strconv"
)

// A file can't be sent or taken twice, so the calls here make one attempt, at one replica.

// Carried tells what came of reading a carried file.
type Carried struct {
	From       string `json:"from" doc:"The replica that wrote the file."`
	Site       string `json:"site"`
	Commit     uint64 `json:"commit" doc:"The writer's commit."`
	NewCommits int    `json:"new_commits"`
	Writes     int    `json:"writes" doc:"Tentative writes in the file."`
	NewWrites  int    `json:"new_writes"`
	Awaiting   int    `json:"awaiting" doc:"The file's writes that are still tentative here."`
}

// ForSite puts into a carried file the commits after those that the site's last file stated.
func ForSite(site string) Option {
	return func(r *request) { r.query.Set("for", site) }
}

// AfterCommit puts into a carried file the commits after this one.
func AfterCommit(commit uint64) Option {
	return func(r *request) { r.query.Set("after", strconv.FormatUint(commit, 10)) }
}

// WriteCarried writes to w a file of the replica's tentative writes, and of the commits that
// ForSite or AfterCommit ask for. It takes a dispatcher's token.
func (c *Client) WriteCarried(ctx context.Context, w io.Writer, opts ...Option) error {
	return c.download(ctx, newRequest(http.MethodGet, "/v1/carry", opts), w)
}

// ReadCarried has the replica check and apply a file from WriteCarried. Doing so twice is
// harmless. It takes a dispatcher's token.
func (c *Client) ReadCarried(ctx context.Context, file io.Reader) (Carried, error) {
	r := newRequest(http.MethodPost, "/v1/carry", nil)
	r.file = file
	return callOnce[Carried](ctx, c, r)
}

// Backup writes to w a backup of the replica. It takes an administrator's token.
// Once a voter has sent one that has the last archive, it lets its camps forget that season.
func (c *Client) Backup(ctx context.Context, w io.Writer, opts ...Option) error {
	return c.download(ctx, newRequest(http.MethodGet, "/v1/backup", opts), w)
}

// Unconfirmed has a voter wait for ConfirmBackup before it relies on a backup.
func Unconfirmed() Option {
	return func(r *request) { r.query.Set("unconfirmed", "true") }
}

// ConfirmBackup tells a voter that this token's last Unconfirmed backup is saved.
func (c *Client) ConfirmBackup(ctx context.Context) (Status, error) {
	return callOnce[Status](ctx, c, newRequest(http.MethodPost, "/v1/backup", nil))
}

func (c *Client) download(ctx context.Context, r *request, w io.Writer) error {
	return c.once(ctx, r, func(body io.Reader) error {
		_, err := io.Copy(w, body)
		return err
	})
}

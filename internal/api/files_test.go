package api

import (
	"errors"
	"io"
	"net/http"
	"testing"

	"emberline/client"
	"emberline/internal/node"
	"emberline/internal/trust"
)

func TestOnlyABackupThatIsSavedCounts(t *testing.T) {
	c, ctx := newCluster(t), t.Context()
	office := c.voter(node.Config{})
	slow, failing := c.as(office, "slow", trust.Backup), c.as(office, "failing", trust.Backup)
	same(t, slow.Backup(ctx, io.Discard, client.Unconfirmed()), nil)
	must(c.as(office, "root", trust.Admin).Submit(ctx, client.Write{Archive: &client.Archive{Before: hour(3)}}, final))

	same(t, failing.raw("HEAD /v1/backup", "").StatusCode, http.StatusOK)
	same(t, must(office.Status(ctx)).AwaitsBackup, true)

	same(t, failing.Backup(ctx, io.Discard, client.Unconfirmed()), nil)
	_, err := slow.ConfirmBackup(ctx)
	same(t, errors.Is(err, client.ErrConflict), true)
	same(t, must(office.Status(ctx)).AwaitsBackup, true)

	same(t, slow.Backup(ctx, io.Discard, client.Unconfirmed()), nil)
	same(t, must(slow.ConfirmBackup(ctx)).AwaitsBackup, false)
}

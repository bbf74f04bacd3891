package action_test

import (
	"cmp"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/readset/readset"
)

type counter struct {
	ID    string  `json:"id"`
	Count float64 `json:"count"`
}

type idArguments struct {
	ID string `json:"id"`
}

type urlArguments struct {
	URL string `json:"url"`
}

type nameArguments struct {
	Name string `json:"name"`
}

// newGoApp has the same functions as testdata/app.
func newGoApp() *readset.App {
	app := readset.NewApp()
	app.Version = "1"
	counters := readset.NewTable[counter](app, "counters", "id")
	getCount := func(ctx readset.Context, id string) (float64, error) {
		row, err := counters.Get(ctx, id)
		if row == nil {
			return 0, err
		}
		return row.Count, nil
	}
	readset.InternalQuery(app, "app:count", func(ctx *readset.QueryContext, args idArguments) (float64, error) { return getCount(ctx, args.ID) })
	readset.InternalMutation(app, "app:increment", func(ctx *readset.MutationContext, args idArguments) (float64, error) {
		if args.ID == "refused" {
			return 0, readset.NewError("refused", args)
		}
		count, err := getCount(ctx, args.ID)
		return count + 1, cmp.Or(err, counters.Put(ctx, &counter{args.ID, count + 1}))
	})
	readset.Action(app, "app:incrementOnce", func(ctx *readset.ActionContext, args struct {
		ID  string `json:"id"`
		Key string `json:"key"`
	}) ([]float64, error) {
		result, err := readset.RunMutation[float64](ctx, "app:increment", idArguments{args.ID}, readset.IdempotencyKey(args.Key))
		if err != nil {
			return nil, err
		}
		count, err := readset.RunQuery[float64](ctx, "app:count", idArguments{args.ID})
		return []float64{result, count}, err
	})
	readset.Action(app, "app:post", post, readset.Retry(readset.RetryPolicy{MaxAttempts: 3, InitialBackoff: 10 * time.Millisecond}))
	readset.InternalAction(app, "app:postBriefly", func(ctx *readset.ActionContext, args urlArguments) (string, error) {
		return readset.RunAction[string](ctx, "app:post", args)
	}, readset.Timeout(50*time.Millisecond))
	readset.Mutation(app, "app:schedulePost", func(ctx *readset.MutationContext, args struct {
		URL   string `json:"url"`
		Fails bool   `json:"fails"`
	}) (string, error) {
		id, err := ctx.RunAfter(0, "app:post", urlArguments{args.URL})
		if args.Fails {
			err = readset.NewError("failed", nil)
		}
		return id, err
	})
	readset.Action(app, "app:scheduleIncrement", func(ctx *readset.ActionContext, args idArguments) (bool, error) {
		_, err := ctx.RunAfter(0, "app:increment", args)
		id, laterErr := ctx.RunAfter(time.Hour, "app:increment", args)
		wasCanceled, cancelErr := ctx.Cancel(id)
		return wasCanceled, errors.Join(err, laterErr, cancelErr)
	})
	readset.Query(app, "app:variable", func(ctx *readset.QueryContext, args nameArguments) ([]any, error) {
		value, exists, err := ctx.GetVariable(args.Name)
		if !exists {
			value = "unset"
		}
		count, countErr := getCount(ctx, args.Name)
		return []any{value, count}, cmp.Or(err, countErr)
	})
	readset.Action(app, "app:leak", func(ctx *readset.ActionContext, args nameArguments) (any, error) {
		value, _, _ := ctx.GetVariable(args.Name)
		ctx.GetLogger().Info("the key is", "key", value)
		return nil, readset.NewError("bad key "+value, map[string][]string{"keys": {"<" + value + ">"}})
	})
	limit := readset.RateLimit(3, 24*time.Hour)
	readset.Mutation(app, "app:limitedMutation", failIfAsked[*readset.MutationContext], limit)
	readset.Action(app, "app:limitedAction", failIfAsked[*readset.ActionContext], limit)
	addRoutes(app)
	return app
}

func failIfAsked[Context any](_ Context, args struct {
	Fails bool `json:"fails"`
}) (bool, error) {
	if args.Fails {
		return false, readset.NewError("failed", nil)
	}
	return true, nil
}

func post(ctx *readset.ActionContext, args urlArguments) (string, error) {
	subject, _ := ctx.GetSubject()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, args.URL, strings.NewReader(cmp.Or(subject, "anonymous")))
	if err != nil {
		return "", err
	}
	request.Header.Set("Idempotency-Key", ctx.GetJobID())
	response, err := ctx.NewHTTPClient().Do(request)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return "", readset.NewError(fmt.Sprint("status ", response.StatusCode), nil)
	}
	text, err := io.ReadAll(response.Body)
	return string(text), err
}

func computeSignature(key string, body []byte) string {
	state := hmac.New(sha256.New, []byte(key))
	state.Write(body)
	return base64.StdEncoding.EncodeToString(state.Sum(nil))
}

func addRoutes(app *readset.App) {
	readset.HTTPAction(app, "POST /events", func(ctx *readset.ActionContext, writer http.ResponseWriter, request *http.Request) error {
		body, _ := io.ReadAll(request.Body)
		key, _, err := ctx.GetVariable("WEBHOOK_KEY")
		if err != nil || !hmac.Equal([]byte(computeSignature(key, body)), []byte(request.Header.Get("Signature"))) {
			writer.WriteHeader(http.StatusUnauthorized)
			return err
		}
		id := request.Header.Get("Event-Id")
		count, err := readset.RunMutation[float64](ctx, "app:increment", idArguments{id}, readset.IdempotencyKey(id))
		fmt.Fprint(writer, count)
		return err
	}, readset.AllowAnonymous())
	for _, prefix := range []string{"/files/", "/files/old/"} {
		readset.HTTPAction(app, "GET "+prefix+"*", func(ctx *readset.ActionContext, writer http.ResponseWriter, request *http.Request) error {
			subject, _ := ctx.GetSubject()
			writer.Header().Set("Content-Type", "text/csv")
			writer.WriteHeader(http.StatusCreated)
			fmt.Fprint(writer, strings.Join([]string{prefix, request.URL.String(), subject, request.Header.Get("Authorization")}, ","))
			if strings.HasSuffix(request.URL.Path, "/broken") {
				panic("private cause")
			}
			return nil
		})
	}
}

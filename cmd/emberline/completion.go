package main

import (
	"context"
	"time"

	"github.com/alecthomas/kong"
	"github.com/posener/complete"
	"github.com/willabides/kongplete"

	"emberline/client"
)

// completionPatience keeps the Tab key quick when no replica answers.
const completionPatience = time.Second

// completeIfAsked answers a shell that is completing a command line, and then exits.
func completeIfAsked(parser *kong.Kong, args *cli) {
	// Parsing a plain command finds the desk that the environment and the settings name.
	predict := func(names func(*desk) []string) complete.Predictor {
		return complete.PredictFunc(func(complete.Args) []string {
			if _, err := parser.Parse([]string{"status"}); err != nil {
				return nil
			}
			d, err := args.Status.open(home(args.Home))
			if err != nil {
				return nil
			}
			return names(d)
		})
	}
	kongplete.Complete(parser,
		kongplete.WithPredictor("file", complete.PredictFiles("*")),
		kongplete.WithPredictor("booking", predict(bookingIDs)),
		kongplete.WithPredictor("resource", predict(resourceIDs)))
}

func bookingIDs(d *desk) (ids []string) {
	for _, w := range d.profile.Writes {
		if w.Books {
			ids = append(ids, w.Told.ID)
		}
	}
	return ids
}

func resourceIDs(d *desk) (ids []string) {
	ctx, cancel := context.WithTimeout(context.Background(), completionPatience)
	defer cancel()
	fleet, _ := client.Collect(d.Resources(ctx)) // a shell has no place for an error
	for _, r := range fleet {
		ids = append(ids, r.ID)
	}
	return ids
}

package client_test

import (
	"context"
	"fmt"
	"log"
	"os"
	"time"

	"emberline/client"
)

// A crew books a tender with a fallback, and waits a little for the final word.
func Example() {
	c := client.New(client.Config{
		URLs:  []string{"http://localhost:7400", "http://camp-server:7400"},
		Token: os.Getenv("EMBERLINE_TOKEN"),
		Name:  "e41-tablet",
	})
	start := time.Date(2027, time.August, 3, 14, 0, 0, 0, time.UTC)
	write := client.Write{Book: &client.Book{
		Crew: "Engine 41",
		Needs: []client.Need{{
			Resource: "T-14", Start: start, End: start.Add(4 * time.Hour),
			Else: []client.Fallback{{Kind: "tender", WithinKM: 20}},
		}},
	}}
	result, err := c.Submit(context.Background(), write, client.WaitCommitted(5*time.Second))
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println(result.State, result.Outcome, result.Slots)
}

// A tablet tells its crew whenever one of their results changes or becomes final.
func ExampleClient_Events() {
	c := client.New(client.Config{URLs: []string{"http://localhost:7400"}, Token: os.Getenv("EMBERLINE_TOKEN")})
	for event, err := range c.Events(context.Background(), client.Follow{Prefix: "e41-tablet"}) {
		if err != nil {
			log.Fatal(err)
		}
		fmt.Println(event.Result.ID, event.Kind, event.Result.Reason)
	}
}

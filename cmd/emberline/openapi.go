package main

import (
	"fmt"

	"emberline/internal/api"
)

type openAPICmd struct{}

func (openAPICmd) Run() error {
	document, err := api.Document()
	if err == nil {
		_, err = fmt.Printf("%s\n", document)
	}
	return err
}

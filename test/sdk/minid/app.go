// Command minid is a small Cosmos SDK chain with standard modules and IBC. It has no code for Haltsafe.
package main

import (
	"context"
	"crypto/rand"
	"encoding/hex"
	"encoding/json"
	"io"
	"os"
	"strings"

	"cosmossdk.io/log"
	storetypes "cosmossdk.io/store/types"
	"cosmossdk.io/x/evidence"
	evidencekeeper "cosmossdk.io/x/evidence/keeper"
	"cosmossdk.io/x/tx/signing"
	"cosmossdk.io/x/upgrade"
	upgradekeeper "cosmossdk.io/x/upgrade/keeper"
	upgradetypes "cosmossdk.io/x/upgrade/types"
	abci "github.com/cometbft/cometbft/abci/types"
	dbm "github.com/cosmos/cosmos-db"
	"github.com/cosmos/cosmos-sdk/baseapp"
	"github.com/cosmos/cosmos-sdk/client"
	"github.com/cosmos/cosmos-sdk/client/flags"
	"github.com/cosmos/cosmos-sdk/client/grpc/cmtservice"
	nodeservice "github.com/cosmos/cosmos-sdk/client/grpc/node"
	"github.com/cosmos/cosmos-sdk/codec"
	"github.com/cosmos/cosmos-sdk/codec/address"
	codectypes "github.com/cosmos/cosmos-sdk/codec/types"
	"github.com/cosmos/cosmos-sdk/runtime"
	"github.com/cosmos/cosmos-sdk/server/api"
	"github.com/cosmos/cosmos-sdk/server/config"
	servertypes "github.com/cosmos/cosmos-sdk/server/types"
	"github.com/cosmos/cosmos-sdk/std"
	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/cosmos/cosmos-sdk/types/module"
	"github.com/cosmos/cosmos-sdk/x/auth"
	"github.com/cosmos/cosmos-sdk/x/auth/ante"
	authkeeper "github.com/cosmos/cosmos-sdk/x/auth/keeper"
	authtx "github.com/cosmos/cosmos-sdk/x/auth/tx"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
	"github.com/cosmos/cosmos-sdk/x/bank"
	bankkeeper "github.com/cosmos/cosmos-sdk/x/bank/keeper"
	"github.com/cosmos/cosmos-sdk/x/consensus"
	consensuskeeper "github.com/cosmos/cosmos-sdk/x/consensus/keeper"
	distr "github.com/cosmos/cosmos-sdk/x/distribution"
	distrkeeper "github.com/cosmos/cosmos-sdk/x/distribution/keeper"
	"github.com/cosmos/cosmos-sdk/x/genutil"
	genutiltypes "github.com/cosmos/cosmos-sdk/x/genutil/types"
	"github.com/cosmos/cosmos-sdk/x/gov"
	govkeeper "github.com/cosmos/cosmos-sdk/x/gov/keeper"
	govtypes "github.com/cosmos/cosmos-sdk/x/gov/types"
	"github.com/cosmos/cosmos-sdk/x/slashing"
	slashingkeeper "github.com/cosmos/cosmos-sdk/x/slashing/keeper"
	"github.com/cosmos/cosmos-sdk/x/staking"
	stakingkeeper "github.com/cosmos/cosmos-sdk/x/staking/keeper"
	stakingtypes "github.com/cosmos/cosmos-sdk/x/staking/types"
	"github.com/cosmos/gogoproto/proto"
	"github.com/cosmos/ibc-go/v10/modules/apps/transfer"
	transferkeeper "github.com/cosmos/ibc-go/v10/modules/apps/transfer/keeper"
	ibc "github.com/cosmos/ibc-go/v10/modules/core"
	porttypes "github.com/cosmos/ibc-go/v10/modules/core/05-port/types"
	ibckeeper "github.com/cosmos/ibc-go/v10/modules/core/keeper"
	ibctm "github.com/cosmos/ibc-go/v10/modules/light-clients/07-tendermint"
	"github.com/spf13/cast"
)

type App struct {
	*baseapp.BaseApp
	codec    codec.Codec
	amino    *codec.LegacyAmino
	txConfig client.TxConfig
	modules  *module.Manager
	basics   module.BasicManager
}

func panicOnError(err error) {
	if err != nil {
		panic(err)
	}
}

func NewApp(logger log.Logger, db dbm.DB, _ io.Writer, options servertypes.AppOptions, baseOptions ...func(*baseapp.BaseApp)) *App {
	accountCodec, operatorCodec := address.NewBech32Codec("cosmos"), address.NewBech32Codec("cosmosvaloper")
	registry, err := codectypes.NewInterfaceRegistryWithOptions(codectypes.InterfaceRegistryOptions{
		ProtoFiles: proto.HybridResolver, SigningOptions: signing.Options{AddressCodec: accountCodec, ValidatorAddressCodec: operatorCodec},
	})
	panicOnError(err)
	cdc, amino := codec.NewProtoCodec(registry), codec.NewLegacyAmino()
	std.RegisterLegacyAminoCodec(amino)
	std.RegisterInterfaces(registry)
	txConfig := authtx.NewTxConfig(cdc, authtx.DefaultSignModes)
	app := &App{BaseApp: baseapp.NewBaseApp("minid", logger, db, txConfig.TxDecoder(), baseOptions...), codec: cdc, amino: amino, txConfig: txConfig}
	app.SetInterfaceRegistry(registry)
	app.SetTxEncoder(txConfig.TxEncoder())

	keys := storetypes.NewKVStoreKeys("acc", "bank", "staking", "distribution", "slashing", "gov", "consensus", "upgrade", "evidence", "ibc", "transfer")
	store := runtime.NewKVStoreService
	authority := authtypes.NewModuleAddress("gov").String()
	params := consensuskeeper.NewKeeper(cdc, store(keys["consensus"]), authority, runtime.EventService{})
	app.SetParamStore(params.ParamsStore)
	accounts := authkeeper.NewAccountKeeper(cdc, store(keys["acc"]), authtypes.ProtoBaseAccount, map[string][]string{
		authtypes.FeeCollectorName: nil, "distribution": nil, "gov": {authtypes.Burner}, "transfer": {authtypes.Minter, authtypes.Burner},
		stakingtypes.BondedPoolName: {authtypes.Burner, authtypes.Staking}, stakingtypes.NotBondedPoolName: {authtypes.Burner, authtypes.Staking},
	}, accountCodec, "cosmos", authority)
	coins := bankkeeper.NewBaseKeeper(cdc, store(keys["bank"]), accounts, nil, authority, logger)
	stakes := stakingkeeper.NewKeeper(cdc, store(keys["staking"]), accounts, coins, authority, operatorCodec, address.NewBech32Codec("cosmosvalcons"))
	rewards := distrkeeper.NewKeeper(cdc, store(keys["distribution"]), accounts, coins, stakes, authtypes.FeeCollectorName, authority)
	slashes := slashingkeeper.NewKeeper(cdc, amino, store(keys["slashing"]), stakes, authority)
	stakes.SetHooks(stakingtypes.NewMultiStakingHooks(rewards.Hooks(), slashes.Hooks()))
	upgrades := upgradekeeper.NewKeeper(nil, store(keys["upgrade"]), cdc, cast.ToString(options.Get(flags.FlagHome)), app.BaseApp, authority)
	proposals := govkeeper.NewKeeper(cdc, store(keys["gov"]), accounts, coins, stakes, rewards, app.MsgServiceRouter(), govtypes.DefaultConfig(), authority)
	offenses := evidencekeeper.NewKeeper(cdc, store(keys["evidence"]), stakes, slashes, accountCodec, runtime.ProvideCometInfoService())
	channels := ibckeeper.NewKeeper(cdc, store(keys["ibc"]), nil, upgrades, authority)
	transfers := transferkeeper.NewKeeper(cdc, store(keys["transfer"]), nil, channels.ChannelKeeper, channels.ChannelKeeper, app.MsgServiceRouter(), accounts, coins, authority)
	channels.SetRouter(porttypes.NewRouter().AddRoute("transfer", transfer.NewIBCModule(transfers)))
	lightClient := ibctm.NewLightClientModule(cdc, channels.ClientKeeper.GetStoreProvider())
	channels.ClientKeeper.AddRoute(ibctm.ModuleName, &lightClient)

	app.modules = module.NewManager(
		genutil.NewAppModule(accounts, stakes, app, txConfig), auth.NewAppModule(cdc, accounts, nil, nil), bank.NewAppModule(cdc, coins, accounts, nil),
		gov.NewAppModule(cdc, proposals, accounts, coins, nil), slashing.NewAppModule(cdc, slashes, accounts, coins, stakes, nil, registry),
		distr.NewAppModule(cdc, rewards, accounts, coins, stakes, nil), staking.NewAppModule(cdc, stakes, accounts, coins, nil),
		upgrade.NewAppModule(upgrades, accountCodec), evidence.NewAppModule(*offenses), consensus.NewAppModule(cdc, params),
		ibc.NewAppModule(channels), transfer.NewAppModule(transfers), ibctm.NewAppModule(lightClient),
	)
	app.basics = module.NewBasicManagerFromManager(app.modules, map[string]module.AppModuleBasic{
		"genutil": genutil.NewAppModuleBasic(genutiltypes.DefaultMessageValidator), "gov": gov.NewAppModuleBasic(nil),
	})
	app.basics.RegisterLegacyAminoCodec(amino)
	app.basics.RegisterInterfaces(registry)
	app.modules.SetOrderPreBlockers("upgrade", "auth")
	app.modules.SetOrderBeginBlockers("distribution", "slashing", "evidence", "staking", "ibc")
	app.modules.SetOrderEndBlockers("bank", "gov", "staking")
	app.modules.SetOrderInitGenesis("auth", "bank", "distribution", "staking", "slashing", "gov", "ibc", "genutil", "evidence", "transfer", "upgrade", "consensus")
	panicOnError(app.modules.RegisterServices(module.NewConfigurator(cdc, app.MsgServiceRouter(), app.GRPCQueryRouter())))

	// MINID_UPGRADE=NAME makes this the "new binary" of a governance upgrade.
	if name := os.Getenv("MINID_UPGRADE"); name != "" {
		upgrades.SetUpgradeHandler(name, func(_ context.Context, _ upgradetypes.Plan, versions module.VersionMap) (module.VersionMap, error) {
			return versions, nil
		})
	}
	app.MountKVStores(keys)
	app.SetInitChainer(func(ctx sdk.Context, request *abci.RequestInitChain) (*abci.ResponseInitChain, error) {
		var state map[string]json.RawMessage
		panicOnError(json.Unmarshal(request.AppStateBytes, &state))
		panicOnError(upgrades.SetModuleVersionMap(ctx, app.modules.GetVersionMap()))
		return app.modules.InitGenesis(ctx, cdc, state)
	})
	app.SetPreBlocker(func(ctx sdk.Context, _ *abci.RequestFinalizeBlock) (*sdk.ResponsePreBlock, error) {
		return app.modules.PreBlock(ctx)
	})
	app.SetBeginBlocker(app.modules.BeginBlock)
	app.SetEndBlocker(app.modules.EndBlock)
	anteHandler, err := ante.NewAnteHandler(ante.HandlerOptions{AccountKeeper: accounts, BankKeeper: coins, SignModeHandler: txConfig.SignModeHandler()})
	panicOnError(err)
	app.SetAnteHandler(anteHandler)
	app.setProposalHandlers(stakes)
	panicOnError(app.LoadLatestVersion())
	return app
}

// setProposalHandlers extends votes as a price oracle does: differently on every call.
func (app *App) setProposalHandlers(stakes *stakingkeeper.Keeper) {
	app.SetExtendVoteHandler(func(sdk.Context, *abci.RequestExtendVote) (*abci.ResponseExtendVote, error) {
		return &abci.ResponseExtendVote{VoteExtension: []byte(rand.Text())}, nil
	})
	defaults := baseapp.NewDefaultProposalHandler(app.Mempool(), app)
	app.SetPrepareProposal(func(ctx sdk.Context, request *abci.RequestPrepareProposal) (*abci.ResponsePrepareProposal, error) {
		if params := ctx.ConsensusParams().Abci; params != nil && params.VoteExtensionsEnableHeight > 0 && request.Height > params.VoteExtensionsEnableHeight {
			app.Logger().Info("ValidateVoteExtensions", "height", request.Height, "result", baseapp.ValidateVoteExtensions(ctx, stakes, request.Height, ctx.ChainID(), request.LocalLastCommit))
		}
		return defaults.PrepareProposalHandler()(ctx, request)
	})
}

func (app *App) RegisterAPIRoutes(server *api.Server, _ config.APIConfig) {
	authtx.RegisterGRPCGatewayRoutes(server.ClientCtx, server.GRPCGatewayRouter)
	cmtservice.RegisterGRPCGatewayRoutes(server.ClientCtx, server.GRPCGatewayRouter)
	nodeservice.RegisterGRPCGatewayRoutes(server.ClientCtx, server.GRPCGatewayRouter)
	app.basics.RegisterGRPCGatewayRoutes(server.ClientCtx, server.GRPCGatewayRouter)
}

func (app *App) RegisterTxService(ctx client.Context) {
	authtx.RegisterTxService(app.GRPCQueryRouter(), ctx, app.Simulate, app.codec.InterfaceRegistry())
}

func (app *App) RegisterTendermintService(ctx client.Context) {
	cmtservice.RegisterTendermintService(ctx, app.GRPCQueryRouter(), app.codec.InterfaceRegistry(), app.Query)
}

func (app *App) RegisterNodeService(ctx client.Context, config config.Config) {
	nodeservice.RegisterNodeService(ctx, app.GRPCQueryRouter(), config)
}

// FinalizeBlock adds the attributes packet_data and packet_ack, which ibc-go v10 has removed and the relayer reads.
func (app *App) FinalizeBlock(request *abci.RequestFinalizeBlock) (*abci.ResponseFinalizeBlock, error) {
	response, err := app.BaseApp.FinalizeBlock(request)
	for _, result := range response.GetTxResults() {
		for index := range result.Events {
			event := &result.Events[index]
			for _, attribute := range event.Attributes {
				if key, isHex := strings.CutSuffix(attribute.Key, "_hex"); isHex {
					value, err := hex.DecodeString(attribute.Value)
					panicOnError(err)
					event.Attributes = append(event.Attributes, abci.EventAttribute{Key: key, Value: string(value)})
				}
			}
		}
	}
	return response, err
}
